package dev.tern.openflow;

/**
 * The requests about a bundle as a whole. The code of each reply is one more than its request's.
 */
public enum BundleControl {
  OPEN(0),
  CLOSE(2),
  COMMIT(4),
  DISCARD(6);

  final int code;

  BundleControl(int code) {
    this.code = code;
  }

  static BundleControl answeredBy(int replyCode) {
    for (BundleControl each : values()) {
      if (each.code + 1 == replyCode) {
        return each;
      }
    }
    throw new OpenFlowException("unknown bundle reply " + replyCode);
  }
}
