package dev.tern.stream;

import dev.tern.stream.Message.Marker;
import dev.tern.stream.Message.Records;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One snapshot on its way from one sender. A frame of a later snapshot starts it over. */
final class IncomingSnapshot {
  private final SenderLink sender;
  private long group = -1;
  private PartialGroup parts = new PartialGroup(-1);

  IncomingSnapshot(SenderLink sender) {
    this.sender = sender;
  }

  SenderLink sender() {
    return sender;
  }

  /** Returns the snapshot's position once it is whole. */
  @Nullable Position add(Message part) throws Mismatch {
    if (part instanceof Records records && belongs(records.group())) {
      parts.add(sender.index, records);
    } else if (part instanceof Marker marker && belongs(marker.position().group())) {
      parts.add(marker);
    }
    Marker whole = parts.whole();
    return whole == null ? null : whole.position();
  }

  private boolean belongs(long frameGroup) {
    if (frameGroup > group) {
      group = frameGroup;
      parts = new PartialGroup(group);
    }
    return frameGroup == group;
  }

  List<byte[]> records() {
    return parts.take();
  }
}
