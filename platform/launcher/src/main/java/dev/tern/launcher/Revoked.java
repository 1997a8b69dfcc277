package dev.tern.launcher;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.bouncycastle.cert.X509CertificateHolder;

/**
 * The certificates of removed controllers, and the form of {@code ca.pem} that excludes them. That
 * is only for controllers and hypervisors, since GnuTLS trusts no authority that excludes a
 * subject.
 */
public final class Revoked {
  public static final String FILE = "ca.revoking";

  /** Open vSwitch sends the authority in its handshake, which may take 100 KB. */
  private static final int MOST = 400;

  private final Path kept;
  private final Path file;

  Revoked(Path folder) {
    kept = folder.resolve("revoked");
    file = folder.resolve(FILE);
  }

  void add(X509CertificateHolder certificate) {
    List<X509CertificateHolder> all = new ArrayList<>(in(kept));
    all.add(certificate);
    Pem.write(kept, all);
  }

  boolean isEmpty() {
    return !Files.exists(kept);
  }

  boolean has(String name) {
    return in(kept).stream().anyMatch(each -> Subjects.nameIn(each.getSubject()).equals(name));
  }

  /**
   * Writes the file anew, and says whether it excludes them all.
   *
   * @param signers an authority that is not among them stays as the file has it
   */
  boolean publish(List<X509CertificateHolder> authorities, List<Signer> signers) {
    List<X509CertificateHolder> valid =
        in(kept).stream()
            .filter(
                each ->
                    authorities.stream()
                        .anyMatch(own -> Signer.signed(own.getSubjectPublicKeyInfo(), each)))
            .toList();
    List<X509CertificateHolder> excluded = valid.stream().limit(MOST).toList();
    List<X509CertificateHolder> next = new ArrayList<>();
    for (X509CertificateHolder own : authorities) {
      next.add(
          signers.stream()
              .filter(signer -> signer.signed(own))
              .map(
                  signer ->
                      excluded.isEmpty()
                          ? own
                          : signer.sign(Subjects.excluding(own, excluded), Authority.OWN_LIFE))
              .findFirst()
              .or(
                  () ->
                      in(file).stream()
                          .filter(old -> Signer.signed(own.getSubjectPublicKeyInfo(), old))
                          .findFirst())
              .orElse(own));
    }
    Pem.write(file, next);
    return valid.size() <= MOST
        && authorities.stream().allMatch(own -> signers.stream().anyMatch(it -> it.signed(own)));
  }

  private static List<X509CertificateHolder> in(Path pem) {
    return Files.exists(pem) ? Pem.read(pem, X509CertificateHolder.class) : List.of();
  }
}
