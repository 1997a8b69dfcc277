package dev.tern.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.launcher.Authority;
import dev.tern.launcher.Role;
import dev.tern.node.Member;
import dev.tern.node.Tls;
import dev.tern.universal.ClaimFrames;
import dev.tern.universal.ClaimSignatures;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A chassis controller signs a gateway's claims while that one's agent is down. */
class SignedClaimsTest {
  @TempDir Path dir;

  @Test
  void aControllersLargestClaimFitsAFrameAndASwitchBelievesIt() {
    Authority authority = Authority.open(dir);
    authority.issue(new Member("chassis-0", "chassis-0.example", 8400), Role.CHASSIS);
    authority.issueToSwitchIfMissing("hv-1");
    ByteBuf claim = Unpooled.buffer().writeLong(7).writeLong(11).writeByte(4).writeZero(512);

    ByteBuf signed = signaturesOf("chassis-0").sign(1, claim).orElseThrow();

    assertThat(ClaimFrames.CLAIM_AT + signed.readableBytes()).isLessThanOrEqualTo(1514);
    assertThat(signaturesOf("hv-1").open(1, signed, _ -> true, 0)).contains(claim);
  }

  private ClaimSignatures signaturesOf(String name) {
    var keys =
        new Tls(dir.resolve("ca.pem"), dir.resolve(name + ".pem"), dir.resolve(name + ".key"));
    return new ClaimSignatures(() -> keys);
  }
}
