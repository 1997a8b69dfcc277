package dev.tern.launcher;

import dev.tern.node.Identity;
import dev.tern.node.Member;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's certificate authority, kept as PEM files in one folder. It never replaces a file.
 *
 * <p>A controller's certificate serves both ends of a link. A switch's serves only a listener and
 * names no host, so a hypervisor's key can neither dial a controller nor pass for one. Only an
 * input controller's is marked as such, and so may join the log.
 */
public final class Authority {
  static final String CERTIFICATE = "ca.pem";
  private static final String NAME = "ca";
  private static final Duration LIFE = Duration.ofDays(10 * 365);
  private static final Duration CLOCK_SKEW = Duration.ofDays(1);
  private static final SecureRandom RANDOM = new SecureRandom();

  private record Signer(X509CertificateHolder certificate, PrivateKey key) {}

  private interface Extensions {
    void addTo(JcaX509v3CertificateBuilder certificate) throws IOException;
  }

  private final Path folder;

  private Authority(Path folder) {
    this.folder = folder;
  }

  /** The folder's authority, made now if it has none. */
  public static Authority open(Path folder) {
    var authority = new Authority(Folders.create(folder));
    if (!Files.exists(folder.resolve(CERTIFICATE))) {
      authority.issue(
          NAME,
          false,
          null,
          certificate ->
              certificate
                  .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                  .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)));
    }
    return authority;
  }

  /** Writes a controller's {@code NAME.pem} and {@code NAME.key}, and says whether it had to. */
  public boolean issueIfMissing(Member controller, boolean input) {
    int kind = IPAddress.isValid(controller.host()) ? GeneralName.iPAddress : GeneralName.dNSName;
    var host = new GeneralNames(new GeneralName(kind, controller.host()));
    var uses = uses(List.of(KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth));
    return issueIfMissing(
        controller.name(),
        input,
        certificate ->
            certificate
                .addExtension(Extension.subjectAlternativeName, false, host)
                .addExtension(Extension.extendedKeyUsage, true, uses));
  }

  /** The same for a switch. */
  public boolean issueToSwitchIfMissing(String name) {
    // With no DNS name here, a client would match a host against the common name.
    var noHost = new GeneralNames(new GeneralName(GeneralName.dNSName, "switch.invalid"));
    var uses = uses(List.of(KeyPurposeId.id_kp_serverAuth));
    return issueIfMissing(
        name,
        false,
        certificate ->
            certificate
                .addExtension(Extension.subjectAlternativeName, false, noHost)
                .addExtension(Extension.extendedKeyUsage, true, uses));
  }

  private static ExtendedKeyUsage uses(List<KeyPurposeId> purposes) {
    return new ExtendedKeyUsage(purposes.toArray(KeyPurposeId[]::new));
  }

  private boolean issueIfMissing(String name, boolean input, Extensions extensions) {
    if (name.equals(NAME) || !name.matches("[A-Za-z0-9][A-Za-z0-9._-]*")) {
      throw new IllegalArgumentException("'" + name + "' cannot be the name of a certificate");
    }
    if (Files.exists(folder.resolve(name + ".pem"))) {
      return false;
    }
    issue(name, input, signer(), extensions);
    return true;
  }

  private Signer signer() {
    try {
      var key = new PKCS8EncodedKeySpec(read(NAME + ".key", PrivateKeyInfo.class).getEncoded());
      return new Signer(
          read(CERTIFICATE, X509CertificateHolder.class),
          KeyFactory.getInstance("EC").generatePrivate(key));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException(folder + "/ca.key is not an EC key", e);
    }
  }

  private <T> T read(String file, Class<T> type) throws IOException {
    try (var pem = new PEMParser(Files.newBufferedReader(folder.resolve(file)))) {
      Object content = pem.readObject();
      if (!type.isInstance(content)) {
        throw new IllegalArgumentException(
            folder.resolve(file) + " is not as 'tern certs' wrote it");
      }
      return type.cast(content);
    }
  }

  /** With no signer, the certificate signs itself. */
  private void issue(String name, boolean input, @Nullable Signer signer, Extensions extensions) {
    try {
      var generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(256);
      KeyPair keys = generator.generateKeyPair();
      var names = new X500NameBuilder().addRDN(BCStyle.O, "Tern");
      if (input) {
        names.addRDN(BCStyle.OU, Identity.INPUT_UNIT);
      }
      X500Name subject = names.addRDN(BCStyle.CN, name).build();
      Instant now = Instant.now();
      var certificate =
          new JcaX509v3CertificateBuilder(
              signer == null ? subject : signer.certificate.getSubject(),
              new BigInteger(127, RANDOM),
              Date.from(now.minus(CLOCK_SKEW)),
              Date.from(now.plus(LIFE)),
              subject,
              keys.getPublic());
      var ids = new JcaX509ExtensionUtils();
      certificate.addExtension(
          Extension.subjectKeyIdentifier, false, ids.createSubjectKeyIdentifier(keys.getPublic()));
      if (signer != null) {
        certificate.addExtension(
            Extension.authorityKeyIdentifier,
            false,
            ids.createAuthorityKeyIdentifier(signer.certificate.getSubjectPublicKeyInfo()));
      }
      extensions.addTo(certificate);
      PrivateKey signing = signer == null ? keys.getPrivate() : signer.key;
      // The key first: the certificate's presence says that the pair is whole.
      write(name + ".key", new JcaPKCS8Generator(keys.getPrivate(), null));
      write(
          name + ".pem",
          certificate.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signing)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IllegalStateException("cannot make a certificate for " + name, e);
    }
  }

  private void write(String file, Object content) throws IOException {
    var text = new StringWriter();
    try (var pem = new JcaPEMWriter(text)) {
      pem.writeObject(content);
    }
    Folders.writePrivate(folder.resolve(file), text.toString());
  }
}
