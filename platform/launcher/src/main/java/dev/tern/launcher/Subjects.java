package dev.tern.launcher;

import dev.tern.node.Identity;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.bouncycastle.asn1.x500.RDN;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralSubtree;
import org.bouncycastle.asn1.x509.NameConstraints;
import org.bouncycastle.cert.X509CertificateHolder;

/**
 * The subjects of certificates, by which they are revoked. Open vSwitch reads no revocation list,
 * but it refuses a subject that the authority's own certificate excludes. So each key gets a
 * subject of its own, and a name can be used again.
 */
final class Subjects {
  private static final SecureRandom RANDOM = new SecureRandom();

  private Subjects() {}

  private static X500NameBuilder ofTern() {
    return new X500NameBuilder().addRDN(BCStyle.O, "Tern");
  }

  static X500Name plain(String name) {
    return ofTern().addRDN(BCStyle.CN, name).build();
  }

  /** The number comes early, since an exclusion covers each subject that begins with it. */
  static X500Name unique(String name) {
    String number = HexFormat.of().toHexDigits(RANDOM.nextLong());
    return ofTern().addRDN(BCStyle.SERIALNUMBER, number).addRDN(BCStyle.CN, name).build();
  }

  /** Keeps the subject's number. One from before 0.7.0 has none. */
  static X500Name inRole(X500Name subject, boolean input) {
    X500NameBuilder names = ofTern();
    for (RDN number : subject.getRDNs(BCStyle.SERIALNUMBER)) {
      names.addRDN(number.getFirst());
    }
    if (input) {
      names.addRDN(BCStyle.OU, Identity.INPUT_UNIT);
    }
    return names.addRDN(BCStyle.CN, nameIn(subject)).build();
  }

  static boolean isInput(X500Name subject) {
    return subject.getRDNs(BCStyle.OU).length > 0;
  }

  static String nameIn(X500Name subject) {
    return subject.getRDNs(BCStyle.CN)[0].getFirst().getValue().toString();
  }

  /** The authority's claim, which excludes each subject in any role that its key has had. */
  static Signer.Claim excluding(
      X509CertificateHolder authority, List<X509CertificateHolder> revoked) {
    List<GeneralSubtree> excluded = new ArrayList<>();
    for (X509CertificateHolder each : revoked) {
      for (boolean input : List.of(false, true)) {
        excluded.add(new GeneralSubtree(new GeneralName(inRole(each.getSubject(), input))));
      }
    }
    List<Extension> extensions = new ArrayList<>(Signer.Claim.of(authority).extensions());
    extensions.add(
        Signer.extension(
            Extension.nameConstraints,
            false,
            new NameConstraints(null, excluded.toArray(GeneralSubtree[]::new))));
    return new Signer.Claim(
        authority.getSubject(), authority.getSubjectPublicKeyInfo(), extensions);
  }
}
