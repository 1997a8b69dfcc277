package dev.tern.node;

import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.cert.X509Certificate;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Instant;
import java.util.List;

/** Checks a node's own TLS files at its start. A handshake that fails for them does not say why. */
public final class OwnCertificate {
  private OwnCertificate() {}

  /** Throws {@link IllegalArgumentException} if the named node could link to nobody. */
  public static void requireUsable(Tls tls, String name) {
    for (Path file : List.of(tls.authority(), tls.certificate(), tls.key())) {
      if (!Files.isReadable(file)) {
        throw new IllegalArgumentException("cannot read " + file + ", which 'tern certs' makes");
      }
    }
    Instant now = Instant.now();
    Instant end = tls.certificateExpires();
    if (end.isBefore(now)) {
      throw new IllegalArgumentException(CertificateExpiries.warning(name, end).orElseThrow());
    }
    X509Certificate own = Tls.read(tls.certificate()).getFirst();
    Instant start = own.getNotBefore().toInstant();
    if (start.isAfter(now)) {
      throw new IllegalArgumentException(
          "%s is not valid before %s, and this machine's clock says %s"
              .formatted(tls.certificate(), start, now));
    }
    if (!arePair(Keys.read(tls.key()), own)) {
      throw new IllegalArgumentException(
          "the key %s does not belong to the certificate %s; copy both from where 'tern certs' made them"
              .formatted(tls.key(), tls.certificate()));
    }
  }

  private static boolean arePair(PrivateKey key, X509Certificate certificate) {
    try {
      String kind = certificate.getPublicKey().getAlgorithm();
      var signature = Signature.getInstance("SHA256with" + (kind.equals("EC") ? "ECDSA" : kind));
      // The reader may give another provider's kind of key.
      signature.initSign(
          KeyFactory.getInstance(kind).generatePrivate(new PKCS8EncodedKeySpec(key.getEncoded())));
      byte[] signed = signature.sign();
      signature.initVerify(certificate.getPublicKey());
      return signature.verify(signed);
    } catch (InvalidKeySpecException | SignatureException _) {
      return false;
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException("cannot sign with a key of " + key.getAlgorithm(), e);
    }
  }

  /** Netty lends the reader that its listeners use only to a subclass. */
  private abstract static class Keys extends SslContext {
    static PrivateKey read(Path file) {
      try {
        return toPrivateKey(file.toFile(), null);
      } catch (GeneralSecurityException | IOException e) {
        throw new IllegalArgumentException(file + " is not a PEM key: " + e.getMessage(), e);
      }
    }
  }
}
