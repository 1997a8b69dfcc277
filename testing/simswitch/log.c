#include "log.h"

#include <errno.h>
#include <fcntl.h>
#include <time.h>
#include <unistd.h>

/* Fewer numbers than this are not worth sorting into runs. */
#define SORTED_FROM 64

struct list {
    struct buffer text;
    struct buffer numbers;
};

static int file;
static uint64_t logged_group, group;
static struct list deleted, added;
static struct buffer line;

static void begin_line(void)
{
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    put_string(&line, "{\"time_us\": ");
    put_decimal(&line, (uint64_t) now.tv_sec * 1000000 + (uint64_t) now.tv_nsec / 1000);
}

static void end_line(void)
{
    put_string(&line, "}\n");
    while (line.size > 0) {
        ssize_t written = write(file, line.data, line.size);
        if (written >= 0) {
            buffer_consume(&line, (size_t) written);
        } else if (errno != EINTR) {
            fatal("cannot write the log: %s", strerror(errno));
        }
    }
}

/* A switch that was killed while writing leaves part of a line, which it never confirmed. */
static void drop_torn_line(void)
{
    off_t end = lseek(file, 0, SEEK_END), kept = end;
    for (char last; kept > 0 && pread(file, &last, 1, kept - 1) == 1 && last != '\n';) {
        kept--;
    }
    if (kept < end && ftruncate(file, kept) < 0) {
        fatal("cannot repair the log: %s", strerror(errno));
    }
}

void log_open(const char *path)
{
    file = open(path, O_RDWR | O_APPEND | O_CREAT, 0644);
    if (file < 0) {
        fatal("cannot open %s: %s", path, strerror(errno));
    }
    drop_torn_line();
    begin_line();
    put_string(&line, ", \"boot\": true");
    end_line();
}

void log_format_key(struct buffer *out, const struct rule *rule, const struct match *match)
{
    put_string(out, "table=");
    put_decimal(out, rule->table);
    put_string(out, ",priority=");
    put_decimal(out, rule->priority);
    match_format(out, match);
}

static void begin_entry(struct list *list, const char *opening)
{
    put_string(&list->text, list->text.size ? ", " : "");
    put_string(&list->text, opening);
}

void log_deleted(const struct rule *rule)
{
    struct match match;
    rule_match(rule, &match);
    if (rule->table != VERSION_TABLE) {
        begin_entry(&deleted, "\"");
        log_format_key(&deleted.text, rule, &match);
        put_string(&deleted.text, "\"");
    } else if (match_term(&match, METADATA).value == group) {
        group = 0;
    }
}

void log_added(struct rule *rule, const struct buffer *texts)
{
    rule->logged = true;
    if (rule->table != VERSION_TABLE) {
        begin_entry(&added, "\"");
        put_bytes(&added.text, texts->data + rule->text_start, rule->text_length);
        put_string(&added.text, "\"");
        return;
    }
    struct match match;
    rule_match(rule, &match);
    if (match_term(&match, METADATA).mask) {
        group = match_term(&match, METADATA).value;
    }
}

void log_deleted_shared(uint32_t number)
{
    put_bytes(&deleted.numbers, &number, sizeof number);
}

void log_added_shared(uint32_t number)
{
    put_bytes(&added.numbers, &number, sizeof number);
}

/* By a bitmap, which also drops duplicates. */
static void sort(struct buffer *numbers)
{
    struct buffer bitmap = {0};
    for (size_t i = 0; i < COUNT(*numbers, uint32_t); i++) {
        uint32_t number = *ITEM(*numbers, uint32_t, i);
        if (COUNT(bitmap, uint64_t) <= number / 64) {
            put_zeros(&bitmap, (number / 64 + 1) * sizeof(uint64_t) - bitmap.size);
        }
        *ITEM(bitmap, uint64_t, number / 64) |= UINT64_C(1) << number % 64;
    }
    numbers->size = 0;
    for (uint32_t word = 0; word < COUNT(bitmap, uint64_t); word++) {
        for (uint64_t bits = *ITEM(bitmap, uint64_t, word); bits; bits &= bits - 1) {
            uint32_t number = word * 64 + (uint32_t) __builtin_ctzll(bits);
            put_bytes(numbers, &number, sizeof number);
        }
    }
    buffer_free(&bitmap);
}

/* Each run of consecutive numbers becomes [first, count]. */
static void spell_numbers(struct list *list)
{
    if (COUNT(list->numbers, uint32_t) >= SORTED_FROM) {
        sort(&list->numbers);
    }
    for (size_t at = 0, count; at < COUNT(list->numbers, uint32_t); at += count) {
        const uint32_t *run = ITEM(list->numbers, uint32_t, at);
        count = 1;
        while (at + count < COUNT(list->numbers, uint32_t) && run[count] == run[0] + count) {
            count++;
        }
        begin_entry(list, "[");
        put_decimal(&list->text, run[0]);
        put_string(&list->text, ",");
        put_decimal(&list->text, count);
        put_string(&list->text, "]");
    }
    buffer_consume(&list->numbers, list->numbers.size);
}

static void put_list(const char *start, struct list *list)
{
    put_string(&line, start);
    put_bytes(&line, list->text.data, list->text.size);
    put_string(&line, "]");
    buffer_consume(&list->text, list->text.size);
}

void log_write(void)
{
    spell_numbers(&deleted);
    spell_numbers(&added);
    /* A controller reserves an empty switch with a rule in the version's table, and no version. */
    if (!logged_group && !group && !deleted.text.size && !added.text.size) {
        return;
    }
    begin_line();
    put_string(&line, ", \"from\": ");
    put_decimal(&line, logged_group);
    put_string(&line, ", \"to\": ");
    put_decimal(&line, group);
    put_list(", \"del\": [", &deleted);
    put_list(", \"add\": [", &added);
    end_line();
    logged_group = group;
}
