package dev.tern.universal;

import dev.tern.node.Tls;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.Signature;
import java.security.cert.CertPathValidator;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Signs the claims of a {@link Claimant} with the key for TLS, since any host of an external
 * network can send one. A signed claim is the claim, the signature and the certificate. To repeat
 * one does no harm: it stays true of its group. A switch with no keys believes unsigned claims.
 */
public final class ClaimSignatures {
  private static final Logger LOG = LoggerFactory.getLogger(ClaimSignatures.class);

  /** A signed claim begins as an unsigned one of no cluster, no group and no entries. */
  private static final int BLANK_BYTES = 2 * Long.BYTES + 1;

  /** After a forgery none is checked for so long, or a flood would take all of the thread. */
  private static final long PAUSE_MILLIS = 100;

  private final Supplier<@Nullable Tls> keys;
  private long pausedUntil = Long.MIN_VALUE;
  private boolean complained;

  public ClaimSignatures(Supplier<@Nullable Tls> keys) {
    this.keys = keys;
  }

  public boolean demanded() {
    return keys.get() != null;
  }

  /** The claim in its signed form, which holds only on uplinks with this mark. */
  public Optional<ByteBuf> sign(long mark, ByteBuf claim) {
    Tls own = keys.get();
    if (own == null) {
      return Optional.empty();
    }
    try {
      List<X509Certificate> chain = certificates(Files.newInputStream(own.certificate()));
      String key = Files.readString(own.key()).replaceAll("-----.*-----", "");
      Signature signer = signatureFor(chain);
      signer.initSign(
          KeyFactory.getInstance(chain.getFirst().getPublicKey().getAlgorithm())
              .generatePrivate(new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(key))));
      signer.update(content(mark, claim));
      ByteBuf signed = Unpooled.buffer().writeZero(BLANK_BYTES);
      for (byte[] part : List.of(ByteBufUtil.getBytes(claim), signer.sign())) {
        signed.writeShort(part.length).writeBytes(part);
      }
      for (X509Certificate each : chain) {
        signed.writeBytes(each.getEncoded());
      }
      complained = false;
      return Optional.of(signed);
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      if (!complained) {
        LOG.warn(
            "cannot sign with {}, so no gateway yields to this one: {}", own.key(), e.toString());
      }
      complained = true;
      return Optional.empty();
    }
  }

  /** The claim in what was heard, if it matters and is to be believed. Only then is it checked. */
  public Optional<ByteBuf> open(long mark, ByteBuf heard, Predicate<ByteBuf> matters, long now) {
    Tls own = keys.get();
    boolean signed = heard.getByte(heard.readerIndex() + BLANK_BYTES - 1) == 0;
    if (own == null) {
      return Optional.of(heard).filter(claim -> !signed && matters.test(claim.slice()));
    }
    if (!signed || now < pausedUntil) {
      return Optional.empty();
    }
    ByteBuf claim = heard.readSlice(heard.skipBytes(BLANK_BYTES).readUnsignedShort());
    if (!matters.test(claim.slice())) {
      return Optional.empty();
    }
    byte[] signature = ByteBufUtil.getBytes(heard.readSlice(heard.readUnsignedShort()));
    try {
      List<X509Certificate> chain = certificates(new ByteBufInputStream(heard));
      demandTrust(chain, own);
      Signature verifier = signatureFor(chain);
      verifier.initVerify(chain.getFirst().getPublicKey());
      verifier.update(content(mark, claim));
      if (verifier.verify(signature)) {
        return Optional.of(claim);
      }
    } catch (IOException | GeneralSecurityException | RuntimeException e) {
      LOG.debug("a claim is not believed", e);
    }
    pausedUntil = now + PAUSE_MILLIS;
    return Optional.empty();
  }

  private static void demandTrust(List<X509Certificate> chain, Tls own)
      throws IOException, GeneralSecurityException {
    var trusted =
        new PKIXParameters(
            certificates(Files.newInputStream(own.authority())).stream()
                .map(each -> new TrustAnchor(each, null))
                .collect(Collectors.toSet()));
    trusted.setRevocationEnabled(false);
    CertPathValidator.getInstance("PKIX")
        .validate(CertificateFactory.getInstance("X.509").generateCertPath(chain), trusted);
  }

  private static byte[] content(long mark, ByteBuf claim) {
    return ByteBufUtil.getBytes(Unpooled.buffer().writeLong(mark).writeBytes(claim.slice()));
  }

  private static Signature signatureFor(List<X509Certificate> chain)
      throws GeneralSecurityException {
    return Signature.getInstance(
        "SHA256with" + chain.getFirst().getPublicKey().getAlgorithm().replace("EC", "ECDSA"));
  }

  private static List<X509Certificate> certificates(InputStream in)
      throws IOException, GeneralSecurityException {
    try (in) {
      return CertificateFactory.getInstance("X.509").generateCertificates(in).stream()
          .map(X509Certificate.class::cast)
          .toList();
    }
  }
}
