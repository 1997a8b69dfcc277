#include "log.h"

#include <errno.h>
#include <fcntl.h>
#include <time.h>
#include <unistd.h>

static int file;
static uint64_t logged_group, group;
static struct buffer deleted, added, line;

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

static void begin_entry(struct buffer *list)
{
    put_string(list, list->size ? ", \"" : "\"");
}

void log_deleted(const struct rule *rule)
{
    struct match match;
    rule_match(rule, &match);
    if (rule->table != VERSION_TABLE) {
        begin_entry(&deleted);
        log_format_key(&deleted, rule, &match);
        put_string(&deleted, "\"");
    } else if (match_term(&match, METADATA).value == group) {
        group = 0;
    }
}

void log_added(const struct rule *rule, const uint8_t *text, size_t length)
{
    if (rule->table != VERSION_TABLE) {
        begin_entry(&added);
        put_bytes(&added, text, length);
        put_string(&added, "\"");
        return;
    }
    struct match match;
    rule_match(rule, &match);
    if (match_term(&match, METADATA).mask) {
        group = match_term(&match, METADATA).value;
    }
}

static void put_list(const char *start, struct buffer *list)
{
    put_string(&line, start);
    put_bytes(&line, list->data, list->size);
    put_string(&line, "]");
    buffer_consume(list, list->size);
}

void log_write(void)
{
    /* A controller reserves an empty switch with a rule in the version's table, and no version. */
    if (!logged_group && !group && !deleted.size && !added.size) {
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
