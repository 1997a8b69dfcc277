package dev.tern.node.receipt;

import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * What a witness shows when it is asked.
 *
 * @param inputs the input controllers in its cluster file
 * @param restarted whether it has been given no receipt since it started
 */
public record ShownReceipts(List<Receipt> receipts, List<String> inputs, boolean restarted) {
  public void write(ByteBuf out) {
    Wire.writeList(out, receipts, (to, each) -> each.write(to));
    Wire.writeList(out, inputs, Wire::writeString);
    out.writeBoolean(restarted);
    receipts.forEach(each -> each.writeOpening(out));
  }

  public static ShownReceipts read(ByteBuf in) {
    List<Receipt> receipts = Wire.readList(in, Receipt::read);
    List<String> inputs = Wire.readList(in, Wire::readString);
    boolean restarted = in.readBoolean();
    return new ShownReceipts(
        receipts.stream().map(each -> each.readOpening(in)).toList(), inputs, restarted);
  }
}
