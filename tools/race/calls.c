// Bounded traffic between the lab's own namespaces, to port 80. All but the server print a line of JSON.
//   calls serve PORT                                    echoes TCP and UDP
//   calls tcp TO TOS FROM FROMS COUNT SECONDS THREADS   one short exchange on each new connection
//   calls long TO COUNT                                 round trips on one TCP connection
//   calls talk TO FROM FROMS RATE SECONDS               UDP at a fixed rate
// TOS and FROMS say how many addresses in a row take turns.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>

#define MOST 2000000
#define SERVICE 80
static double times[MOST], deadline;
static atomic_int begun, done, failed;
static const int on = 1;

static double now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec + t.tv_nsec / 1e9;
}

static struct sockaddr_in place(const char *ip, int plus, int port) {
  return (struct sockaddr_in){AF_INET, htons(port), {htonl(ntohl(inet_addr(ip)) + plus)}};
}

static int opened(int type) {
  int s = socket(AF_INET, type, 0);
  struct timeval limit = {4, 0};
  setsockopt(s, SOL_SOCKET, SO_SNDTIMEO, &limit, sizeof limit);
  setsockopt(s, SOL_SOCKET, SO_RCVTIMEO, &limit, sizeof limit);
  return s;
}

static int before(const void *a, const void *b) { return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b); }

static int report(double start) {
  int n = done;
  double took = now() - start;
  qsort(times, n, sizeof *times, before);
  printf("{\"done\":%d,\"failed\":%d,\"rate\":%.0f,\"p50_ms\":%.3f,\"p99_ms\":%.3f,\"max_ms\":%.1f}\n", n, failed, n / took,
         times[n / 2] * 1e3, times[n * 99 / 100] * 1e3, times[n ? n - 1 : 0] * 1e3);
  return 0;
}

static void send_from(int s, void *data, int size, struct sockaddr_in to, struct in_addr from) {
  char room[CMSG_SPACE(sizeof(struct in_pktinfo))] = {0};
  struct iovec part = {data, size};
  struct msghdr m = {&to, sizeof to, &part, 1, room, sizeof room};
  struct cmsghdr *c = CMSG_FIRSTHDR(&m);
  *c = (struct cmsghdr){CMSG_LEN(sizeof(struct in_pktinfo)), IPPROTO_IP, IP_PKTINFO};
  ((struct in_pktinfo *)CMSG_DATA(c))->ipi_spec_dst = from;
  sendmsg(s, &m, 0);
}

static void watch(int poller, int s) { epoll_ctl(poller, EPOLL_CTL_ADD, s, &(struct epoll_event){EPOLLIN, {.fd = s}}); }

static int serve(int port) {
  int tcp = socket(AF_INET, SOCK_STREAM, 0), udp = socket(AF_INET, SOCK_DGRAM, 0), poller = epoll_create1(0);
  struct sockaddr_in any = place("0.0.0.0", 0, port), peer;
  setsockopt(tcp, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  setsockopt(udp, IPPROTO_IP, IP_PKTINFO, &on, sizeof on);
  if (bind(tcp, &any, sizeof any) || bind(udp, &any, sizeof any) || listen(tcp, 4096)) return perror("serve"), 1;
  watch(poller, tcp), watch(poller, udp);
  for (struct epoll_event e;;) {
    char data[2048], room[64];
    if (epoll_wait(poller, &e, 1, -1) < 1) continue;
    if (e.data.fd == tcp) {
      watch(poller, accept(tcp, 0, 0));
    } else if (e.data.fd == udp) {
      struct iovec part = {data, sizeof data};
      struct msghdr m = {&peer, sizeof peer, &part, 1, room, sizeof room};
      int n = recvmsg(udp, &m, 0);
      if (n > 0) send_from(udp, data, n, peer, ((struct in_pktinfo *)CMSG_DATA(CMSG_FIRSTHDR(&m)))->ipi_addr);
    } else {
      int n = read(e.data.fd, data, sizeof data);
      if (n <= 0 || write(e.data.fd, data, n) < 0 || *data == 'q') close(e.data.fd);
    }
  }
}

static struct {
  const char *to, *from;
  int tos, froms, count;
} plan;

static void *call(void *unused) {
  for (int i; (i = begun++) < plan.count && i < MOST && now() < deadline;) {
    // No port comes twice in a run: with OVN's rules, that ends the user-space datapath of Open vSwitch 3.1.0.
    int own = 10000 + (getpid() * 997L + i * 7919L) % 50000;
    struct sockaddr_in to = place(plan.to, i % plan.tos, SERVICE), from = place(plan.from, i % plan.froms, own);
    int s = opened(SOCK_STREAM);
    char data[64] = "q";
    double start = now();
    setsockopt(s, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
    if (bind(s, &from, sizeof from) || connect(s, &to, sizeof to) || write(s, data, sizeof data) < 0 ||
        read(s, data, sizeof data) <= 0 || read(s, data, sizeof data))
      failed++;
    else
      times[done++] = now() - start;
    close(s);
  }
  return unused;
}

static void call_often(double seconds, int count) {
  pthread_t threads[count];
  deadline = now() + seconds;
  for (int i = 0; i < count; i++) pthread_create(threads + i, 0, call, 0);
  for (int i = 0; i < count; i++) pthread_join(threads[i], 0);
}

static void call_once(struct sockaddr_in to, int round_trips) {
  int s = opened(SOCK_STREAM);
  char data[64] = "k";
  failed = !!connect(s, &to, sizeof to);
  while (done < round_trips && !failed) {
    double sent = now();
    if (write(s, data, sizeof data) < 0 || read(s, data, sizeof data) <= 0)
      failed++;
    else
      times[done++] = now() - sent;
  }
}

static void talk(struct sockaddr_in to, const char *from, int froms, int rate, int seconds) {
  int s = socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0), sent = 0;
  for (double start = now(), t; (t = now()) < start + seconds + 0.5;) {
    for (; sent < rate * seconds && sent < (t - start) * rate; sent++)
      send_from(s, &t, sizeof t, to, place(from, sent % froms, 0).sin_addr);
    poll(&(struct pollfd){s, POLLIN}, 1, 1);
    while (read(s, &t, sizeof t) > 0 && done < MOST) times[done++] = now() - t;
  }
  failed = sent - done;
}

int main(int, char **arg) {
  signal(SIGPIPE, SIG_IGN);
  double start = now();
  if (!strcmp(arg[1], "serve")) return serve(atoi(arg[2]));
  if (!strcmp(arg[1], "long")) {
    call_once(place(arg[2], 0, SERVICE), atoi(arg[3]));
  } else if (!strcmp(arg[1], "talk")) {
    talk(place(arg[2], 0, SERVICE), arg[3], atoi(arg[4]), atoi(arg[5]), atoi(arg[6]));
  } else {
    plan.to = arg[2], plan.tos = atoi(arg[3]), plan.from = arg[4], plan.froms = atoi(arg[5]), plan.count = atoi(arg[6]);
    call_often(atof(arg[7]), atoi(arg[8]));
  }
  return report(start);
}
