package dev.tern.launcher;

import dev.tern.node.ClusterFile;
import dev.tern.node.Disk;
import dev.tern.node.Member;
import dev.tern.node.Tls;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.util.IPAddress;

/**
 * A cluster's certificate authority, kept as PEM files in one folder.
 *
 * <p>A controller's certificate serves both ends of a link. A switch's serves only a listener and
 * names no host, so a hypervisor's key can neither dial a controller nor pass for one. Only an
 * input controller's is marked as such, and so may join the log. Only a chassis controller's lets
 * its holder in at a switch.
 *
 * <p>Renewing keeps every key and name, so old and new files work together in any mix. Replacing
 * the authority takes three steps, and the files of two neighbouring steps work together.
 */
public final class Authority {
  static final String CERTIFICATE = "ca.pem";

  private static final String NAME = "ca";
  private static final Duration LIFE = Duration.ofDays(10 * 365);
  static final Duration OWN_LIFE = LIFE.multipliedBy(3);

  private final Path folder;
  private final Path key;
  private final Path nextKey;

  /** Only its own key can have the old authority exclude a node, for as long as that is trusted. */
  private final Path formerKey;

  private boolean extended;

  private Authority(Path folder) {
    this.folder = folder;
    this.key = folder.resolve(NAME + ".key");
    this.nextKey = folder.resolve(NAME + ".key.next");
    this.formerKey = folder.resolve(NAME + ".key.former");
  }

  /** The folder's authority, made now if it has none. */
  public static Authority open(Path folder) {
    var authority = new Authority(Folders.create(folder));
    if (!Files.exists(folder.resolve(CERTIFICATE))) {
      if (Files.exists(authority.key) || !authority.holders().isEmpty()) {
        throw new IllegalArgumentException(
            "%s has keys but no %s; copy that back from any node, or empty the folder to start anew"
                .formatted(folder, CERTIFICATE));
      }
      authority.trust(List.of(found(authority.key)));
    }
    return authority;
  }

  private static X509CertificateHolder found(Path keyFile) {
    var claim =
        new Signer.Claim(
            Subjects.plain(NAME),
            Pem.newKey(keyFile),
            List.of(
                Signer.extension(Extension.basicConstraints, true, new BasicConstraints(0)),
                Signer.extension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign))));
    return new Signer(claim.subject(), claim.publicKey(), Pem.key(keyFile)).sign(claim, OWN_LIFE);
  }

  /** Gives each controller the certificate that it needs, and returns the names that got one. */
  public List<String> issueFor(ClusterFile cluster) {
    publishRevoked();
    List<String> made = new ArrayList<>();
    for (Member member : cluster.members()) {
      Role role = cluster.chassis().contains(member) ? Role.CHASSIS : Role.LOGICAL;
      if (issue(member, cluster.inputs().contains(member) ? Role.INPUT : role)) {
        made.add(member.name());
      }
    }
    return made;
  }

  /**
   * Writes a controller's {@code NAME.pem} and {@code NAME.key} if it has none, or signs its key
   * again if its host or role has changed. Says whether it had to.
   */
  public boolean issue(Member controller, Role role) {
    String name = controller.name();
    int kind = IPAddress.isValid(controller.host()) ? GeneralName.iPAddress : GeneralName.dNSName;
    // Java lets either purpose dial. OpenSSL, and so Open vSwitch, lets only the first.
    KeyPurposeId dialing =
        role == Role.CHASSIS ? KeyPurposeId.id_kp_clientAuth : KeyPurposeId.anyExtendedKeyUsage;
    X500Name subject = Subjects.inRole(Subjects.unique(name), role == Role.INPUT);
    List<Extension> uses =
        uses(
            new GeneralName(kind, Tls.nameOf(controller.host())),
            KeyPurposeId.id_kp_serverAuth,
            dialing);
    if (issueIfMissing(name, subject, uses)) {
      return true;
    }
    X509CertificateHolder old = read(name);
    if (isSwitch(old)) {
      throw new IllegalArgumentException(name + " is a switch's name in " + folder);
    }
    subject = Subjects.inRole(old.getSubject(), role == Role.INPUT);
    boolean fits =
        old.getSubject().equals(subject)
            && uses.stream().allMatch(use -> use.equals(old.getExtension(use.getExtnId())));
    if (fits || !Signer.of(key, trusted()).signed(old)) {
      return false;
    }
    var claim = new Signer.Claim(subject, old.getSubjectPublicKeyInfo(), uses);
    Pem.write(fileOf(name), List.of(signer(key).sign(claim, LIFE)));
    return true;
  }

  /**
   * Has {@link Revoked} void a controller's certificate, and deletes that and its key, so that the
   * next of its name gets its own.
   */
  public static void revoke(Path folder, String name) {
    var authority = new Authority(folder);
    if (name.equals(NAME)
        || !Files.exists(authority.fileOf(name))
        || isSwitch(authority.read(name))) {
      return;
    }
    new Revoked(folder).add(authority.read(name));
    authority.publishRevoked();
    try {
      Files.delete(authority.fileOf(name));
      Files.deleteIfExists(folder.resolve(name + ".key"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The same for every input controller but these. Returns their names. */
  public static List<String> revokeInputsExcept(Path folder, Collection<String> kept) {
    return new Authority(folder).revokeExcept(kept, each -> Subjects.isInput(each.getSubject()));
  }

  /** The same for the controllers of all layers. */
  public List<String> revokeExcept(Collection<String> kept) {
    return revokeExcept(kept, each -> !isSwitch(each));
  }

  private List<String> revokeExcept(
      Collection<String> kept, Predicate<X509CertificateHolder> among) {
    List<String> former =
        holders().stream().filter(name -> !kept.contains(name) && among.test(read(name))).toList();
    former.forEach(name -> revoke(folder, name));
    return former;
  }

  /** Whether the name's certificate is revoked, and it has got no other. */
  public static boolean hasOnlyRevoked(Path folder, String name) {
    return new Revoked(folder).has(name) && !Files.exists(new Authority(folder).fileOf(name));
  }

  /** What the operator has yet to do for revocations to count. */
  public static String afterRevoking(Path folder) {
    var authority = new Authority(folder);
    String install =
        "install %s as ca.pem on every hypervisor and controller. None needs a restart."
            .formatted(folder.resolve(Revoked.FILE));
    if (!Files.exists(authority.key)) {
      return "To void the removed certificates, put ca.key back, run 'tern certs', and " + install;
    }
    return authority.publishRevoked()
        ? "To void the removed certificates, " + install
        : "No more certificates can be revoked; void these with 'tern certs --replace-authority'.";
  }

  private boolean publishRevoked() {
    var revoked = new Revoked(folder);
    if (revoked.isEmpty()) {
      return true;
    }
    List<X509CertificateHolder> trusted = trusted();
    List<Signer> signers =
        Stream.of(key, Files.exists(nextKey) ? nextKey : formerKey)
            .limit(trusted.size())
            .filter(Files::exists)
            .map(each -> Signer.of(each, trusted))
            .toList();
    return revoked.publish(trusted, signers);
  }

  /** Writes a switch's {@code NAME.pem} and {@code NAME.key}, and says whether it had to. */
  public boolean issueToSwitchIfMissing(String name) {
    // With no DNS name here, a client would match a host against the common name.
    var noHost = new GeneralName(GeneralName.dNSName, "switch.invalid");
    return issueIfMissing(name, Subjects.unique(name), uses(noHost, KeyPurposeId.id_kp_serverAuth));
  }

  private static List<Extension> uses(GeneralName host, KeyPurposeId... purposes) {
    return List.of(
        Signer.extension(Extension.subjectAlternativeName, false, new GeneralNames(host)),
        Signer.extension(Extension.extendedKeyUsage, true, new ExtendedKeyUsage(purposes)));
  }

  private static boolean isSwitch(X509CertificateHolder certificate) {
    return ExtendedKeyUsage.fromExtensions(certificate.getExtensions()).size() == 1;
  }

  private boolean issueIfMissing(String name, X500Name subject, List<Extension> uses) {
    if (name.equals(NAME) || !name.matches("[\\p{L}\\p{N}_][\\p{L}\\p{M}\\p{N}_.-]*")) {
      throw new IllegalArgumentException("'" + name + "' cannot be the name of a certificate");
    }
    if (Files.exists(fileOf(name))) {
      refuseIfVoid(name);
      return false;
    }
    Signer signer = signer(key);
    // The key first: the certificate's presence says that the pair is whole.
    var claim = new Signer.Claim(subject, Pem.newKey(folder.resolve(name + ".key")), uses);
    Pem.write(fileOf(name), List.of(signer.sign(claim, LIFE)));
    return true;
  }

  /**
   * One that a replacement of the authority has left out stays void, since its key may be stolen.
   */
  private void refuseIfVoid(String name) {
    List<X509CertificateHolder> trusted = trusted();
    boolean signing = trusted.size() > 1 && Files.exists(nextKey);
    if (Files.exists(key)
        && !Signer.of(key, trusted).signed(read(name))
        && !(signing && Signer.of(nextKey, trusted).signed(read(name)))) {
      throw new IllegalArgumentException(
          "%s was left out when the authority was replaced; delete it, and %s gets a new key"
              .formatted(fileOf(name), name));
    }
  }

  private X509CertificateHolder read(String name) {
    return Pem.read(fileOf(name), X509CertificateHolder.class).getFirst();
  }

  /** Whether {@code ca.pem} was given a later end, as it would not have outlasted a certificate. */
  public boolean extended() {
    return extended;
  }

  /** Gives these controllers and every switch a full life again, and returns their names. */
  public List<String> renew(Collection<String> controllers) {
    return signAgain(signer(key), controllers);
  }

  /** The first step of a replacement: {@code ca.pem} also trusts a new authority. */
  public void addSuccessor() {
    List<X509CertificateHolder> trusted = trusted();
    if (trusted.size() > 1) {
      throw new IllegalArgumentException("a replacement of the authority is already under way");
    }
    trust(List.of(trusted.getFirst(), found(nextKey)));
  }

  /** The second step: the new authority signs for these controllers and every switch. */
  public List<String> handOver(Collection<String> controllers) {
    if (trusted().size() == 1) {
      throw new IllegalArgumentException("no new authority is waiting; that takes the step 'add'");
    } else if (!Files.exists(nextKey)) {
      throw new IllegalArgumentException("the new authority has signed; the next step is 'retire'");
    }
    List<String> signed = signAgain(signer(nextKey), controllers);
    try {
      Folders.writePrivate(formerKey, Files.readString(key));
      Disk.rename(nextKey, key);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return signed;
  }

  /** The last step: whatever only the old authority signed is no longer trusted. */
  public void retirePredecessor() {
    if (trusted().size() == 1 || Files.exists(nextKey)) {
      throw new IllegalArgumentException("no old authority is left over by the step 'sign'");
    }
    Folders.delete(formerKey);
    trust(List.of(trusted().getLast()));
  }

  /** Leaves out former controllers, and whatever an earlier replacement has left out. */
  private List<String> signAgain(Signer signer, Collection<String> controllers) {
    Signer present = Signer.of(key, trusted());
    List<String> signed = new ArrayList<>();
    for (String name : holders()) {
      X509CertificateHolder old = read(name);
      if ((present.signed(old) || signer.signed(old))
          && (controllers.contains(name) || isSwitch(old))) {
        Pem.write(fileOf(name), List.of(signer.sign(Signer.Claim.of(old), LIFE)));
        signed.add(name);
      }
    }
    return signed;
  }

  private List<String> holders() {
    try (var files = Files.list(folder)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(file -> file.endsWith(".pem") && !file.equals(CERTIFICATE))
          .map(file -> file.substring(0, file.lastIndexOf('.')))
          .sorted()
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** One whose own certificate outlasts what it signs now. */
  private Signer signer(Path keyFile) {
    List<X509CertificateHolder> trusted = new ArrayList<>(trusted());
    Signer signer = Signer.of(keyFile, trusted);
    for (int i = 0; i < trusted.size(); i++) {
      X509CertificateHolder own = trusted.get(i);
      if (signer.signed(own) && own.getNotAfter().toInstant().isBefore(Instant.now().plus(LIFE))) {
        trusted.set(i, signer.sign(Signer.Claim.of(own), OWN_LIFE));
        trust(trusted);
        extended = true;
      }
    }
    return signer;
  }

  private List<X509CertificateHolder> trusted() {
    return Pem.read(fileOf(NAME), X509CertificateHolder.class);
  }

  private void trust(List<X509CertificateHolder> authorities) {
    Pem.write(fileOf(NAME), authorities);
    publishRevoked();
  }

  private Path fileOf(String name) {
    return folder.resolve(name + ".pem");
  }
}
