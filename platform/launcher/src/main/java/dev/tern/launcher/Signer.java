package dev.tern.launcher;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.ASN1Encodable;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.cert.CertException;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.operator.jcajce.JcaContentVerifierProviderBuilder;

/** An authority's name and key pair. */
record Signer(X500Name name, SubjectPublicKeyInfo publicKey, PrivateKey key) {
  private static final Duration CLOCK_SKEW = Duration.ofDays(1);
  private static final SecureRandom RANDOM = new SecureRandom();

  /** What a certificate says, apart from its dates and its signer. */
  record Claim(X500Name subject, SubjectPublicKeyInfo publicKey, List<Extension> extensions) {
    static Claim of(X509CertificateHolder certificate) {
      return new Claim(
          certificate.getSubject(),
          certificate.getSubjectPublicKeyInfo(),
          Arrays.stream(certificate.getExtensions().getExtensionOIDs())
              .filter(type -> !type.equals(Extension.subjectKeyIdentifier))
              .filter(type -> !type.equals(Extension.authorityKeyIdentifier))
              .map(certificate::getExtension)
              .toList());
    }
  }

  static Extension extension(ASN1ObjectIdentifier type, boolean critical, ASN1Encodable value) {
    try {
      return Extension.create(type, critical, value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The one among the authorities' certificates whose key is in the file. */
  static Signer of(Path keyFile, List<X509CertificateHolder> authorities) {
    PrivateKey key = Pem.key(keyFile);
    for (X509CertificateHolder authority : authorities) {
      var signer = new Signer(authority.getSubject(), authority.getSubjectPublicKeyInfo(), key);
      if (signer.signed(signer.sign(Claim.of(authority), Duration.ZERO))) {
        return signer;
      }
    }
    throw new IllegalArgumentException(keyFile + " is not the key of the authority beside it");
  }

  boolean signed(X509CertificateHolder certificate) {
    return signed(publicKey, certificate);
  }

  static boolean signed(SubjectPublicKeyInfo publicKey, X509CertificateHolder certificate) {
    try {
      return certificate.isSignatureValid(new JcaContentVerifierProviderBuilder().build(publicKey));
    } catch (CertException | OperatorCreationException _) {
      return false;
    }
  }

  X509CertificateHolder sign(Claim claim, Duration life) {
    Instant now = Instant.now();
    var certificate =
        new X509v3CertificateBuilder(
            name,
            new BigInteger(127, RANDOM),
            Date.from(now.minus(CLOCK_SKEW)),
            Date.from(now.plus(life)),
            claim.subject,
            claim.publicKey);
    try {
      var ids = new JcaX509ExtensionUtils();
      certificate.addExtension(
          Extension.subjectKeyIdentifier, false, ids.createSubjectKeyIdentifier(claim.publicKey));
      certificate.addExtension(
          Extension.authorityKeyIdentifier, false, ids.createAuthorityKeyIdentifier(publicKey));
      for (Extension extension : claim.extensions) {
        certificate.addExtension(extension);
      }
      return certificate.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key));
    } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
      throw new IllegalStateException("cannot make a certificate for " + claim.subject, e);
    }
  }
}
