/* A delay line: makes a TUN device, and hands each packet back to it a fixed time later. It returns
 * once the device exists, and goes on in the background until the device is deleted. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

#define LARGEST_PACKET 66000 /* TCP's unsegmented 64 KiB, and the header that describes them. */
#define MOST_BYTES_HELD (256 << 20)
#define BILLION 1000000000

struct packet {
    struct packet *next;
    int64_t due_ns;
    size_t length;
    char bytes[];
};

static struct packet *oldest, *newest;
static size_t bytes_held;

static int64_t now_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return (int64_t)now.tv_sec * BILLION + now.tv_nsec;
}

/* With no room the packet is lost, as on any link. */
static void hold(const char *bytes, size_t length, int64_t due_ns) {
    struct packet *packet = bytes_held < MOST_BYTES_HELD ? malloc(sizeof *packet + length) : NULL;
    if (packet) {
        *packet = (struct packet){.due_ns = due_ns, .length = length};
        memcpy(packet->bytes, bytes, length);
        *(oldest ? &newest->next : &oldest) = packet;
        newest = packet;
        bytes_held += length;
    }
}

static void release_due(int tun) {
    while (oldest && oldest->due_ns <= now_ns()) {
        struct packet *packet = oldest;
        oldest = packet->next;
        bytes_held -= packet->length;
        ssize_t lost_if_negative = write(tun, packet->bytes, packet->length);
        (void)lost_if_negative;
        free(packet);
    }
}

static void run(int tun, int64_t delay_ns) {
    static char bytes[LARGEST_PACKET];
    for (;;) {
        release_due(tun);
        ssize_t length = read(tun, bytes, sizeof bytes);
        if (length > 0) {
            hold(bytes, (size_t)length, now_ns() + delay_ns);
        } else if (errno == EAGAIN) {
            int64_t left = oldest ? oldest->due_ns - now_ns() : BILLION;
            struct timespec wait = {left / BILLION, left % BILLION};
            if (left > 0) {
                ppoll(&(struct pollfd){.fd = tun, .events = POLLIN}, 1, &wait, NULL);
            }
        } else if (errno != EINTR) {
            return;
        }
    }
}

int main(int argc, char **argv) {
    if (argc != 3 || strlen(argv[1]) >= IFNAMSIZ || atoll(argv[2]) <= 0) {
        fputs("usage: tern-delay DEVICE MICROSECONDS\n", stderr);
        return 2;
    }
    struct ifreq device = {.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR};
    strcpy(device.ifr_name, argv[1]);
    int tun = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
    if (tun < 0 || ioctl(tun, TUNSETIFF, &device) < 0 ||
        ioctl(tun, TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4) < 0 || daemon(0, 0) < 0) {
        perror("tern-delay: /dev/net/tun");
        return 1;
    }
    run(tun, atoll(argv[2]) * 1000);
    return 0;
}
