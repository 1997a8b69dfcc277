package dev.tern.openflow;

/** The bits of {@link MatchField#CT_STATE}. */
public final class CtState {
  public static final int NEW = 0x01;
  public static final int ESTABLISHED = 0x02;
  public static final int RELATED = 0x04;
  public static final int REPLY = 0x08;
  public static final int INVALID = 0x10;
  public static final int TRACKED = 0x20;
  public static final int SOURCE_NAT = 0x40;
  public static final int DESTINATION_NAT = 0x80;

  private CtState() {}
}
