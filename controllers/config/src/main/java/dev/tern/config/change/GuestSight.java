package dev.tern.config.change;

/** Whether the ports that read as up tell which of a switch's guests are running. */
public enum GuestSight {
  SEEN(""),
  /** The switch holds another cluster's rules, so none of its ports reads as up. */
  UNADOPTED(" (it counts as running until its switch is adopted)"),
  /** The input controller cannot tell yet whether it does. */
  UNHEARD(" (it counts as running until this input controller has heard of its switch)");

  /** What ends the reason of a {@link GuestCutoff} that is only assumed. */
  final String remark;

  GuestSight(String remark) {
    this.remark = remark;
  }
}
