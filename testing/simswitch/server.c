#include "server.h"

#include <arpa/inet.h>
#include <errno.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <stdio.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

#include "connection.h"

#define MAX_CONNECTIONS 64

static struct connection *connections[MAX_CONNECTIONS];
static size_t connection_count;

static int64_t monotonic_ms(void)
{
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return (int64_t) now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

static int enable(int socket, int level, int option)
{
    return setsockopt(socket, level, option, &(int) {1}, sizeof(int));
}

/* Host names are not taken, because a statically linked program cannot look them up. */
static struct sockaddr_in parse_address(const char *text)
{
    struct sockaddr_in address = {.sin_family = AF_INET};
    char host[INET_ADDRSTRLEN], rest;
    unsigned port;
    if (sscanf(text, "%15[0-9.]:%5u%c", host, &port, &rest) != 2 || port < 1 || port > 65535
        || inet_pton(AF_INET, host, &address.sin_addr) != 1) {
        fatal("%s is not an IPv4 address and a port, such as 127.0.0.1:6653", text);
    }
    address.sin_port = htons((uint16_t) port);
    return address;
}

int server_listen(const char *text)
{
    struct sockaddr_in address = parse_address(text);
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    if (listener < 0 || enable(listener, SOL_SOCKET, SO_REUSEADDR) < 0
        || bind(listener, (struct sockaddr *) &address, sizeof address) < 0
        || listen(listener, MAX_CONNECTIONS) < 0 || fcntl(listener, F_SETFL, O_NONBLOCK) < 0) {
        fatal("cannot listen on %s: %s", text, strerror(errno));
    }
    return listener;
}

static void drop(size_t index)
{
    connection_close(connections[index]);
    connections[index] = connections[--connection_count];
}

/* A controller that lost power leaves its connection open, so the longest silent one makes room. */
static void drop_quietest(void)
{
    size_t quietest = 0;
    for (size_t i = 1; i < connection_count; i++) {
        if (connections[i]->heard_ms < connections[quietest]->heard_ms) {
            quietest = i;
        }
    }
    drop(quietest);
}

static void accept_connection(int listener, uint64_t datapath_id, int64_t now_ms)
{
    int socket = accept(listener, NULL, NULL);
    if (socket < 0) {
        return;
    }
    if (fcntl(socket, F_SETFL, O_NONBLOCK) < 0 || enable(socket, IPPROTO_TCP, TCP_NODELAY) < 0) {
        close(socket);
        return;
    }
    if (connection_count == MAX_CONNECTIONS) {
        drop_quietest();
    }
    connections[connection_count++] = connection_open(socket, datapath_id, now_ms);
}

/* Waits until a socket is ready. The listener's entry follows those of the connections. */
static void await(struct pollfd *polled, int listener, int timeout_ms)
{
    for (size_t i = 0; i < connection_count; i++) {
        const struct connection *connection = connections[i];
        short events = (connection_wants_input(connection) ? POLLIN : 0)
            | (connection_has_output(connection) ? POLLOUT : 0);
        polled[i] = (struct pollfd) {.fd = connection->socket, .events = events};
    }
    polled[connection_count] = (struct pollfd) {.fd = listener, .events = POLLIN};
    if (poll(polled, connection_count + 1, timeout_ms) < 0 && errno != EINTR) {
        fatal("cannot poll: %s", strerror(errno));
    }
}

void server_run(int listener, uint64_t datapath_id, int64_t bundle_idle_ms)
{
    struct pollfd polled[MAX_CONNECTIONS + 1];
    for (int timeout_ms = -1;;) {
        await(polled, listener, timeout_ms);
        bool dialled = polled[connection_count].revents;
        int64_t now_ms = monotonic_ms(), stalest_ms = NEVER;
        for (size_t i = connection_count; i-- > 0;) {
            struct connection *connection = connections[i];
            if (polled[i].revents & ~POLLOUT) {
                connection_receive(connection, now_ms);
            }
            if (polled[i].revents) {
                connection_answer(connection, now_ms);
            }
            int64_t used_ms =
                bundles_expire(&connection->bundles, now_ms - bundle_idle_ms, &connection->out);
            stalest_ms = used_ms < stalest_ms ? used_ms : stalest_ms;
            if (connection->broken) {
                drop(i);
            }
        }
        if (dialled) {
            accept_connection(listener, datapath_id, now_ms);
        }
        timeout_ms = stalest_ms == NEVER ? -1 : (int) (stalest_ms + bundle_idle_ms - now_ms);
    }
}
