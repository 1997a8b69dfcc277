/* A stand-in for Open vSwitch in tests: a rule table behind OpenFlow 1.5, and a log of every change
 * to it. It forwards no packets. journal/simulated-switch.md describes it. */
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>

#include "log.h"
#include "pool.h"
#include "server.h"
#include "transaction.h"

static const char usage[] =
    "usage: tern-switch --listen IP:PORT --datapath-id HEX --log FILE [--bundle-idle-ms 10000]\n"
    "                   [--shared-rules FOLDER]\n"
    "SIGUSR1 makes it refuse rules, and SIGUSR2 makes it accept them again.";

static uint64_t parse_number(const char *option, const char *text, int base, size_t max_digits)
{
    size_t digits = strspn(text, base == 16 ? "0123456789abcdefABCDEF" : "0123456789");
    if (digits == 0 || digits > max_digits || text[digits]) {
        fatal("%s takes up to %zu %s digits, not \"%s\"", option, max_digits,
              base == 16 ? "hex" : "decimal", text);
    }
    return strtoull(text, NULL, base);
}

static void set_refusing(int signal)
{
    refusing_rules = signal == SIGUSR1;
}

static void handle_signal(int signal, void (*handler)(int))
{
    struct sigaction action = {.sa_handler = handler};
    sigemptyset(&action.sa_mask);
    sigaction(signal, &action, NULL);
}

int main(int argc, char **argv)
{
    const char *address = "", *datapath = "", *log_path = "", *idle = "10000", *shared = "";
    for (int i = 1; i < argc; i += 2) {
        if (!strcmp(argv[i], "--help")) {
            puts(usage);
            return 0;
        }
        const char **value = !strcmp(argv[i], "--listen") ? &address
            : !strcmp(argv[i], "--datapath-id") ? &datapath
            : !strcmp(argv[i], "--log") ? &log_path
            : !strcmp(argv[i], "--shared-rules") ? &shared
            : !strcmp(argv[i], "--bundle-idle-ms") ? &idle : NULL;
        if (value && i + 1 < argc) {
            *value = argv[i + 1];
        } else {
            fatal("%s %s\n%s", argv[i], value ? "needs a value" : "is not an option", usage);
        }
    }
    if (!*address || !*datapath || !*log_path) {
        fatal("--listen, --datapath-id and --log are required\n%s", usage);
    }
    uint64_t datapath_id = parse_number("--datapath-id", datapath, 16, 16);
    int64_t bundle_idle_ms = (int64_t) parse_number("--bundle-idle-ms", idle, 10, 9);

    handle_signal(SIGPIPE, SIG_IGN);
    handle_signal(SIGUSR1, set_refusing);
    handle_signal(SIGUSR2, set_refusing);

    /* Listen first: a second start on the same port must not log a boot of the running switch. */
    int listener = server_listen(address);
    if (*shared) {
        pool_open(shared);
    }
    log_open(log_path);
    server_run(listener, datapath_id, bundle_idle_ms);
}
