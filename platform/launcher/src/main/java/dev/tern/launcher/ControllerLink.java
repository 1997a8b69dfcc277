package dev.tern.launcher;

import java.time.Duration;

/**
 * A controller's link to the router of its {@link Namespaces}, which can be made late or lossy.
 * Neither fault uses netem, which some kernels lack.
 *
 * @param port the controller's first port, which names the link and all that is put on it
 */
record ControllerLink(String router, int port) {
  private static final int MILLION = 1_000_000;

  /** The pause lets the packets that are under way arrive, or TCP would wait to send them again. */
  private static final String UNDELAY =
      """
      if ip -n ROUTER rule del iif DEVICE lookup TABLE 2>/dev/null; then sleep 0.2; fi
      ip -n ROUTER link del LATE 2>/dev/null || :
      """;

  private static final String UNLOSE =
      "ip netns exec ROUTER nft delete table ip DEVICE 2>/dev/null || :\n";

  String device() {
    return "to" + port;
  }

  /**
   * Routes what the controller sends through {@code tern-delay}, which ends when its device goes.
   * It is started outside the router's namespace, so that it does not keep that alive.
   */
  void delay(Duration time) {
    run(
        UNDELAY
            + """
            PROGRAM LATE MICROS
            ip link set LATE netns ROUTER
            ip -n ROUTER link set LATE txqueuelen 10000 up
            ip -n ROUTER route add default dev LATE table TABLE
            ip -n ROUTER rule add iif DEVICE lookup TABLE
            """
                .replace("MICROS", Long.toString(time.toNanos() / 1000)));
  }

  void lose(double percent) {
    run(
        """
        command -v nft >/dev/null || { echo 'losing packets needs nft, from the package nftables'; exit 1; }
        """
            + UNLOSE
            + """
            ip netns exec ROUTER nft 'table ip DEVICE { chain lose { type filter hook forward priority 0;
              iifname "DEVICE" CHANCE drop; oifname "DEVICE" CHANCE drop; }; }'
            """
                .replace(
                    "CHANCE",
                    "numgen random mod %d <= %d"
                        .formatted(MILLION, Math.round(percent / 100 * MILLION) - 1)));
  }

  void mend() {
    if (Namespaces.exists(router)) {
      run(UNDELAY + UNLOSE);
    }
  }

  private void run(String script) {
    Shell.run(
        script
            .replace("ROUTER", router)
            .replace("DEVICE", device())
            .replace("LATE", "late" + port)
            .replace("TABLE", Integer.toString(MILLION + port))
            .replace("PROGRAM", Shell.quote(Installation.delayProgram())));
  }
}
