package dev.tern.config.state;

import dev.tern.config.table.Section;
import dev.tern.confirm.log.InstalledChanges;
import dev.tern.confirm.log.InstalledSpan;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/** Stores which changes are recorded as installed. */
record InstalledSection(InstalledChanges changes) implements Section {
  @Override
  public List<Consumer<ByteBuf>> capture() {
    long through = changes.through();
    List<InstalledSpan> spans = changes.spans();
    return through == 0 && spans.isEmpty()
        ? List.of()
        : List.of(
            out ->
                Wire.writeList(
                    out.writeLong(through),
                    spans.stream().sorted(Comparator.comparingInt(InstalledSpan::subject)).toList(),
                    InstalledSpan::write));
  }

  @Override
  public void read(ByteBuf in) {
    changes.add(
        in.readLong(), Wire.readList(in, InstalledSpan::read), InstalledChanges.SHARED_SPANS);
  }
}
