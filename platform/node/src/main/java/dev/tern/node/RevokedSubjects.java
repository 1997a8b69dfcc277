package dev.tern.node;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.cert.CertPathValidatorException;
import java.security.cert.Certificate;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.PKIXCertPathChecker;
import java.security.cert.TrustAnchor;
import java.security.cert.X509CertSelector;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.TrustManagerFactory;

/**
 * Refuses the subjects that an authority's own certificate excludes, which are those of removed
 * controllers. OpenSSL does so by itself, and the JDK does not.
 */
final class RevokedSubjects extends PKIXCertPathChecker {
  private static final String NAME_CONSTRAINTS = "2.5.29.30";

  private final List<X509CertSelector> allowed = new ArrayList<>();

  private RevokedSubjects() {}

  /** Trusts what the authorities have signed and not revoked. */
  static TrustManagerFactory trusting(List<X509Certificate> authorities)
      throws GeneralSecurityException, IOException {
    var revocations = new RevokedSubjects();
    Set<TrustAnchor> anchors = new HashSet<>();
    for (X509Certificate authority : authorities) {
      anchors.add(new TrustAnchor(authority, null));
      byte[] constraints = authority.getExtensionValue(NAME_CONSTRAINTS);
      if (constraints != null) {
        var selector = new X509CertSelector();
        selector.setNameConstraints(contentOf(constraints));
        revocations.allowed.add(selector);
      }
    }
    var checks = new PKIXBuilderParameters(anchors, null);
    checks.setRevocationEnabled(false);
    checks.addCertPathChecker(revocations);
    var factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(new CertPathTrustManagerParameters(checks));
    return factory;
  }

  /** Strips a DER value of its tag and its length. */
  private static byte[] contentOf(byte[] value) {
    int lengthBytes = value[1] < 0 ? value[1] & 0x7f : 0;
    return Arrays.copyOfRange(value, 2 + lengthBytes, value.length);
  }

  @Override
  public void check(Certificate certificate, Collection<String> unresolved)
      throws CertPathValidatorException {
    if (!allowed.stream().allMatch(selector -> selector.match(certificate))) {
      throw new CertPathValidatorException("its certificate was revoked when it was removed");
    }
  }

  @Override
  public void init(boolean forward) {}

  @Override
  public boolean isForwardCheckingSupported() {
    return true;
  }

  @Override
  public Set<String> getSupportedExtensions() {
    return Set.of();
  }
}
