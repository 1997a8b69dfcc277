package dev.tern.launcher;

import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;

/** Keys and certificates as files. */
final class Pem {
  private Pem() {}

  /** Every object of the file, of which there is at least one. */
  static <T> List<T> read(Path file, Class<T> type) {
    List<Object> objects = new ArrayList<>();
    try (var pem = new PEMParser(Files.newBufferedReader(file))) {
      for (Object next; (next = pem.readObject()) != null; ) {
        objects.add(next);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (objects.isEmpty() || !objects.stream().allMatch(type::isInstance)) {
      throw new IllegalArgumentException(file + " is not as 'tern certs' wrote it");
    }
    return objects.stream().map(type::cast).toList();
  }

  static void write(Path file, List<?> objects) {
    var text = new StringWriter();
    try (var pem = new JcaPEMWriter(text)) {
      for (Object object : objects) {
        pem.writeObject(object);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Folders.writePrivate(file, text.toString());
  }

  /** Makes a key, and returns its public half. */
  static SubjectPublicKeyInfo newKey(Path file) {
    try {
      var generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(256);
      KeyPair keys = generator.generateKeyPair();
      write(file, List.of(new JcaPKCS8Generator(keys.getPrivate(), null)));
      return SubjectPublicKeyInfo.getInstance(keys.getPublic().getEncoded());
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalStateException("cannot make " + file, e);
    }
  }

  static PrivateKey key(Path file) {
    try {
      var key = new PKCS8EncodedKeySpec(read(file, PrivateKeyInfo.class).getFirst().getEncoded());
      return KeyFactory.getInstance("EC").generatePrivate(key);
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalArgumentException(file + " is not an EC key", e);
    }
  }
}
