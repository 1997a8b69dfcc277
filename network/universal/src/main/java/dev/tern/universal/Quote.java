package dev.tern.universal;

import dev.tern.openflow.MatchField;
import dev.tern.openflow.Slice;

/**
 * What the agent loads for {@link Question#QUOTE}: the connection of the port's own packet, which
 * the error quotes. A service is a port number, or an ICMP type and code.
 */
public final class Quote {
  public static final Slice REMOTE_HIGH = MatchField.XREG6.all();
  public static final Slice REMOTE_LOW = MatchField.XREG7.all();
  public static final Slice PROTOCOL = MatchField.REG7.slice(16, 8);

  /** What was called, if the remote end is the opener. */
  public static final Slice OWN_SERVICE = MatchField.XREG5.slice(0, 16);

  /** What was called, if the port is. */
  public static final Slice REMOTE_SERVICE = MatchField.XREG5.slice(16, 16);

  private Quote() {}
}
