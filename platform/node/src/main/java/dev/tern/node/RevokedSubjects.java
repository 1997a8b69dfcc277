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
  static final String REASON = "its certificate was revoked when it was removed";

  private static final String NAME_CONSTRAINTS = "2.5.29.30";

  private final List<X509CertSelector> allowed = new ArrayList<>();

  static RevokedSubjects of(List<X509Certificate> authorities) throws IOException {
    var revocations = new RevokedSubjects();
    for (X509Certificate authority : authorities) {
      byte[] constraints = authority.getExtensionValue(NAME_CONSTRAINTS);
      if (constraints != null) {
        var selector = new X509CertSelector();
        selector.setNameConstraints(contentOf(constraints));
        revocations.allowed.add(selector);
      }
    }
    return revocations;
  }

  /** Trusts what the authorities have signed and not revoked. */
  static TrustManagerFactory trusting(List<X509Certificate> authorities)
      throws GeneralSecurityException, IOException {
    Set<TrustAnchor> anchors = new HashSet<>();
    authorities.forEach(authority -> anchors.add(new TrustAnchor(authority, null)));
    var checks = new PKIXBuilderParameters(anchors, null);
    checks.setRevocationEnabled(false);
    checks.addCertPathChecker(of(authorities));
    var factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(new CertPathTrustManagerParameters(checks));
    return factory;
  }

  /** Strips a DER value of its tag and its length. */
  private static byte[] contentOf(byte[] value) {
    int lengthBytes = value[1] < 0 ? value[1] & 0x7f : 0;
    return Arrays.copyOfRange(value, 2 + lengthBytes, value.length);
  }

  boolean include(Certificate certificate) {
    return !allowed.stream().allMatch(selector -> selector.match(certificate));
  }

  @Override
  public void check(Certificate certificate, Collection<String> unresolved)
      throws CertPathValidatorException {
    if (include(certificate)) {
      throw new CertPathValidatorException(REASON);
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
