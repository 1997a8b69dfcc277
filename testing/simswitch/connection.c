#include "connection.h"

#include <errno.h>
#include <stdlib.h>
#include <unistd.h>

#include "dump.h"
#include "monitor.h"
#include "reply.h"

#define READ_BYTES (16 * 1024)
#define MAX_UNSENT_BYTES (1024 * 1024)
#define VERSION_BITMAP 1

struct connection *connection_open(int socket, uint64_t datapath_id, int64_t now_ms)
{
    struct connection *connection = reallocate(NULL, sizeof *connection);
    *connection = (struct connection) {
        .socket = socket, .datapath_id = datapath_id, .heard_ms = now_ms
    };
    size_t start = reply_begin(&connection->out, HELLO, 0);
    put_number(&connection->out, 4, VERSION_BITMAP << 16 | 8);
    put_number(&connection->out, 4, 1 << OPENFLOW_VERSION);
    reply_end(&connection->out, start);
    return connection;
}

void connection_close(struct connection *connection)
{
    close(connection->socket);
    monitor_close(&connection->out);
    bundles_free(&connection->bundles);
    dump_free(&connection->dump);
    buffer_free(&connection->in);
    buffer_free(&connection->out);
    free(connection);
}

static enum error greet(struct connection *connection, const uint8_t *message)
{
    bool has_bitmap = get16(message + 2) >= 16 && get16(message + 8) == VERSION_BITMAP;
    bool offered =
        has_bitmap ? get32(message + 12) >> OPENFLOW_VERSION & 1 : message[0] >= OPENFLOW_VERSION;
    connection->greeted = message[1] == HELLO && offered;
    connection->broken = !connection->greeted;
    return connection->greeted ? OK : HELLO_INCOMPATIBLE;
}

static enum error apply_alone(const uint8_t *flow_mod, const struct buffer *out)
{
    struct transaction transaction = {0};
    uint32_t failed_xid;
    enum error error = transaction_add(&transaction, flow_mod);
    if (error == OK) {
        error = transaction_commit(&transaction, out, &failed_xid);
    }
    transaction_free(&transaction);
    return error;
}

static bool is_zone_flush(const uint8_t *message)
{
    return get16(message + 2) == 24 && get32(message + 8) == NICIRA_VENDOR
        && get32(message + 12) == FLUSH_ZONE;
}

static enum error handle(struct connection *connection, const uint8_t *message, int64_t now_ms)
{
    struct buffer *out = &connection->out;
    uint32_t xid = get32(message + 4);
    size_t start;
    if (!connection->greeted) {
        return greet(connection, message);
    }
    if (message[0] != OPENFLOW_VERSION) {
        return REQUEST_BAD_VERSION;
    }
    switch (message[1]) {
    case BUNDLE_ADD:
        return bundle_add(&connection->bundles, message, now_ms);
    case BUNDLE_CONTROL:
        return bundle_control(&connection->bundles, message, now_ms, out);
    case FLOW_MOD:
        return apply_alone(message, out);
    case MULTIPART_REQUEST:
        return dump_answer(message, out, &connection->dump);
    case BARRIER_REQUEST:
        start = reply_begin(out, BARRIER_REPLY, xid);
        break;
    case ECHO_REQUEST:
        start = reply_begin(out, ECHO_REPLY, xid);
        put_bytes(out, message + HEADER_BYTES, get16(message + 2) - HEADER_BYTES);
        break;
    case FEATURES_REQUEST:
        start = reply_begin(out, FEATURES_REPLY, xid);
        put_number(out, 8, connection->datapath_id);
        put_zeros(out, 4); /* No packet buffers. */
        put_number(out, 1, LAST_TABLE + 1);
        put_zeros(out, 11);
        break;
    case ECHO_REPLY:
    case METER_MOD: /* It forwards nothing, so it has no rate to limit and no zone to flush. */
        return OK;
    case EXPERIMENTER:
        return is_zone_flush(message) ? OK : REQUEST_BAD_TYPE;
    default:
        return REQUEST_BAD_TYPE;
    }
    reply_end(out, start);
    return OK;
}

bool connection_wants_input(const struct connection *connection)
{
    return connection->out.size < MAX_UNSENT_BYTES && !connection->dump.ahead.size;
}

bool connection_has_output(const struct connection *connection)
{
    return connection->out.size || connection->dump.ahead.size;
}

static bool is_passing(int error)
{
    return error == EAGAIN || error == EWOULDBLOCK || error == EINTR;
}

void connection_receive(struct connection *connection, int64_t now_ms)
{
    struct buffer *in = &connection->in;
    buffer_grow(in, READ_BYTES);
    ssize_t count = read(connection->socket, in->data + in->size, in->capacity - in->size);
    if (count > 0) {
        in->size += (size_t) count;
        connection->heard_ms = now_ms;
        bundles_expect(in->data, in->size);
    } else if (count == 0 || !is_passing(errno)) {
        connection->broken = true;
    }
}

/* Returns whether it stopped because too much is unsent. */
static bool handle_messages(struct connection *connection, int64_t now_ms)
{
    struct buffer *in = &connection->in;
    size_t done = 0;
    while (in->size - done >= HEADER_BYTES && !connection->broken
           && connection_wants_input(connection)) {
        const uint8_t *message = in->data + done;
        size_t length = get16(message + 2);
        connection->broken = length < HEADER_BYTES;
        if (connection->broken || length > in->size - done) {
            break;
        }
        enum error error = handle(connection, message, now_ms);
        if (error != OK) {
            reply_error(&connection->out, error, get32(message + 4), message);
        }
        done += length;
    }
    buffer_consume(in, done);
    return !connection_wants_input(connection);
}

static void send_answers(struct connection *connection)
{
    struct buffer *out = connection->dump.ahead.size ? &connection->dump.ahead : &connection->out;
    ssize_t count = out->size ? write(connection->socket, out->data, out->size) : 0;
    if (count >= 0) {
        buffer_consume(out, (size_t) count);
    } else if (!is_passing(errno)) {
        connection->broken = true;
    }
    dump_continue(&connection->dump);
    if (!connection_has_output(connection)) {
        monitor_drained(&connection->out);
    }
}

void connection_answer(struct connection *connection, int64_t now_ms)
{
    bool held_back;
    do {
        held_back = handle_messages(connection, now_ms);
        send_answers(connection);
    } while (held_back && connection_wants_input(connection));
}
