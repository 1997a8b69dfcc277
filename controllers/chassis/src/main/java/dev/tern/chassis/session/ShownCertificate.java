package dev.tern.chassis.session;

import dev.tern.node.CertificateExpiries;
import dev.tern.node.Framing;
import dev.tern.node.Identity;
import dev.tern.node.Link;
import dev.tern.node.LinkHandler;
import dev.tern.node.Loop;
import dev.tern.universal.ChassisRecord.SwitchPut;
import io.netty.buffer.ByteBuf;
import java.util.function.BooleanSupplier;

/**
 * Keeps {@link CertificateExpiries} current about one session's switch, which shows a renewed
 * certificate only to new connections. While the warnings are about this switch, it makes one now
 * and then just to look. Dialing the session anew would lose a switch whose certificate has really
 * ended.
 */
final class ShownCertificate implements LinkHandler {
  private static final int SWEEPS_PER_LOOK = 10;

  private final Loop loop;
  private final SwitchPut record;
  private final BooleanSupplier inSession;
  private final String holder;
  private int sweeps;
  private boolean looking;

  ShownCertificate(Loop loop, SwitchPut record, BooleanSupplier inSession) {
    this.loop = loop;
    this.record = record;
    this.inSession = inSession;
    this.holder = "switch " + record.name();
  }

  /** The link's peer must be the switch. */
  void note(Link link) {
    Identity peer = link.peer();
    if (peer != null) {
      CertificateExpiries.watch(holder, peer.expires(), record.key());
    }
  }

  void sweep() {
    sweeps = (sweeps + 1) % SWEEPS_PER_LOOK;
    if (sweeps == 0 && !looking && warnedOf()) {
      looking = true;
      loop.connect(record.address(), Framing.OPENFLOW, this);
    }
  }

  private boolean warnedOf() {
    return CertificateExpiries.warning(holder).isPresent()
        && CertificateExpiries.firstOfSwitches()
            .filter(first -> first.key() == record.key())
            .isPresent();
  }

  @Override
  public void opened(Link link) {
    if (inSession.getAsBoolean() && Identity.notSwitch(link, record.name()) == null) {
      note(link);
    }
    link.close("no longer needed");
  }

  @Override
  public void frame(ByteBuf frame) {}

  @Override
  public void closed(String reason) {
    looking = false;
  }
}
