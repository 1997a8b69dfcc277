#include "log.h"

#include <errno.h>
#include <fcntl.h>
#include <time.h>
#include <unistd.h>

/* So many numbers of a list are spelt as they come. Any more are first put in order. */
#define UNSORTED 128

/* A longer gap between two numbers takes more digits than a new entry does. */
#define LONGEST_GAP 48

struct list {
    struct buffer text;
    struct buffer bitmap;
    size_t numbers;
    uint32_t first, last; /* Of the text's last entry, if that has numbers. */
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
    list->last = 0;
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

/* In the entry [FIRST,"DIGITS"], bit i of hex digit j stands for the number FIRST + 4j + i. */
static void spell(struct list *list, uint32_t number)
{
    struct buffer *text = &list->text;
    if (!list->last || number < list->last || number - list->last > LONGEST_GAP) {
        begin_entry(list, "[");
        put_decimal(text, number);
        put_string(text, ",\"0\"]");
        list->first = list->last = number;
    }
    size_t digits = (number - list->first) / 4 - (list->last - list->first) / 4;
    for (; digits > 0; digits--) {
        text->size -= 2;
        put_string(text, "0\"]");
    }
    uint8_t *digit = text->data + text->size - 3;
    unsigned bits = *digit <= '9' ? *digit - '0' : *digit - 'a' + 10;
    *digit = "0123456789abcdef"[bits | 1 << (number - list->first) % 4];
    list->last = number;
}

static void put_numbers(struct list *list, struct numbers numbers)
{
    while (numbers.bits && list->numbers++ < UNSORTED) {
        spell(list, numbers_take(&numbers));
    }
    if (numbers.bits) {
        if (COUNT(list->bitmap, uint64_t) <= numbers.word) {
            put_zeros(&list->bitmap, (numbers.word + 1) * sizeof(uint64_t) - list->bitmap.size);
        }
        *ITEM(list->bitmap, uint64_t, numbers.word) |= numbers.bits;
    }
}

void log_deleted_shared(struct numbers numbers)
{
    put_numbers(&deleted, numbers);
}

void log_added_shared(struct numbers numbers)
{
    put_numbers(&added, numbers);
}

static void spell_numbers(struct list *list)
{
    for (uint32_t word = 0; word < COUNT(list->bitmap, uint64_t); word++) {
        for (struct numbers left = {word, *ITEM(list->bitmap, uint64_t, word)}; left.bits;) {
            spell(list, numbers_take(&left));
        }
    }
    buffer_free(&list->bitmap);
}

static void put_list(const char *start, struct list *list)
{
    put_string(&line, start);
    put_bytes(&line, list->text.data, list->text.size);
    put_string(&line, "]");
    buffer_consume(&list->text, list->text.size);
    list->numbers = list->last = 0;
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
