#include "monitor.h"

#include <stdlib.h>

#include "reply.h"

#define REQUEST_BYTES 40
#define EVENT_BYTES 24
#define PAUSE_AT_BYTES (128 * 1024)
#define ALL_EVENTS (2 | 4 | 8)

enum { ADD_MONITOR = 0, DELETE_MONITOR = 2 };

struct monitor {
    struct monitor *next;
    struct buffer *out;
    uint32_t id;
    bool paused;
    bool noticing; /* A notice is being written. */
    size_t notice_start;
};

static struct monitor *monitors;

static struct monitor **find(const struct buffer *out)
{
    struct monitor **link = &monitors;
    while (*link && (*link)->out != out) {
        link = &(*link)->next;
    }
    return link;
}

enum error monitor_request(const uint8_t *request, struct buffer *out)
{
    if (get16(request + 2) != REQUEST_BYTES) {
        return REQUEST_BAD_LENGTH;
    }
    struct monitor **link = find(out);
    uint32_t id = get32(request + 16);
    if (request[31] == DELETE_MONITOR) {
        if (!*link || (*link)->id != id) {
            return MONITOR_UNKNOWN;
        }
        monitor_close(out);
        return OK;
    }
    if (request[31] != ADD_MONITOR || get32(request + 20) != ANY || get32(request + 24) != ANY
        || get16(request + 28) != ALL_EVENTS || request[30] != ALL_TABLES) {
        return MONITOR_INVALID;
    }
    if (*link) {
        return MONITOR_EXISTS;
    }
    *link = reallocate(NULL, sizeof **link);
    **link = (struct monitor) {.out = out, .id = id};
    return OK;
}

void monitor_close(const struct buffer *out)
{
    struct monitor **link = find(out), *monitor = *link;
    if (monitor) {
        *link = monitor->next;
        free(monitor);
    }
}

static void begin_notice(struct monitor *monitor)
{
    monitor->noticing = true;
    monitor->notice_start = reply_begin(monitor->out, MULTIPART_REPLY, 0);
    put_number(monitor->out, 2, FLOW_MONITOR);
    put_zeros(monitor->out, 6);
}

static void end_notice(struct monitor *monitor)
{
    monitor->noticing = false;
    reply_end(monitor->out, monitor->notice_start);
}

static void put_short_notice(struct monitor *monitor, enum event event, uint32_t xid)
{
    begin_notice(monitor);
    put_number(monitor->out, 4, 8 << 16 | event);
    put_number(monitor->out, 4, xid);
}

static void put_event(struct monitor *monitor, enum event event, const struct rule *rule)
{
    struct buffer *out = monitor->out;
    size_t length = EVENT_BYTES + rule->match_length;
    if (monitor->noticing && out->size - monitor->notice_start + length > MAX_MESSAGE_BYTES) {
        set_number(out->data + monitor->notice_start + 10, 2, MORE_FOLLOWS);
        end_notice(monitor);
    }
    if (!monitor->noticing) {
        begin_notice(monitor);
    }
    put_number(out, 2, length);
    put_number(out, 2, event);
    put_number(out, 1, rule->table);
    put_zeros(out, 5); /* The reason and timeouts. */
    put_number(out, 2, rule->priority);
    put_zeros(out, 4);
    put_number(out, 8, rule->cookie);
    put_bytes(out, rule->bytes, rule->match_length);
}

bool monitor_event(enum event event, const struct rule *rule, const struct buffer *writer,
                   uint32_t xid)
{
    bool wanted = false;
    for (struct monitor *monitor = monitors; monitor; monitor = monitor->next) {
        if (!monitor->paused && monitor->out != writer) {
            put_event(monitor, event, rule);
            wanted = true;
        } else if (!monitor->paused && !monitor->noticing) {
            put_short_notice(monitor, OWN, xid);
        }
    }
    return wanted;
}

void monitor_flush(void)
{
    for (struct monitor *monitor = monitors; monitor; monitor = monitor->next) {
        if (monitor->noticing) {
            end_notice(monitor);
            monitor->paused = monitor->out->size > PAUSE_AT_BYTES;
            if (monitor->paused) {
                put_short_notice(monitor, PAUSED, 0);
                end_notice(monitor);
            }
        }
    }
}

void monitor_drained(struct buffer *out)
{
    struct monitor *monitor = *find(out);
    if (monitor && monitor->paused) {
        monitor->paused = false;
        put_short_notice(monitor, RESUMED, 0);
        end_notice(monitor);
    }
}
