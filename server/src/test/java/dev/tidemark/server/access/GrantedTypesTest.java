package dev.tidemark.server.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.server.access.AccessPolicy.Grant;
import dev.tidemark.server.access.AccessPolicy.GrantedCollection;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class GrantedTypesTest {
  private static final String NAME = "service";

  private static final AccessPolicy RELEASE_0_4_POLICY =
      AccessPolicy.decode(
          """
          {"version":1,"othersReadOnly":false,"revokedNames":[],"revokedKeys":{},
           "grants":{"service":{"unrestricted":false,"collections":[{"name":"notes","oid":7}]}}}
          """
              .getBytes(UTF_8));

  @Test
  void intersectionHasTheTypesOfBothPolicies() {
    assertThat(createPolicy("A", "B").intersectPolicy(createPolicy("B", "C")))
        .isEqualTo(createPolicy("B"));
    assertThat(RELEASE_0_4_POLICY.intersectPolicy(createPolicy("A"))).isEqualTo(createPolicy("A"));
    assertThat(createPolicy("A").intersectPolicy(RELEASE_0_4_POLICY)).isEqualTo(createPolicy("A"));
  }

  @Test
  void grantIncludesOnlyOneWithASubsetOfItsTypes() {
    Grant anyType = RELEASE_0_4_POLICY.resolveGrant(NAME);

    assertThat(createGrant("A", "B").includesGrant(createGrant("A"))).isTrue();
    assertThat(createGrant("A").includesGrant(createGrant("A", "B"))).isFalse();
    assertThat(anyType.includesGrant(createGrant("A"))).isTrue();
    assertThat(createGrant("A").includesGrant(anyType)).isFalse();
  }

  @Test
  void policyWithoutTypesKeepsThoseOfThePreviousOne() {
    assertThat(RELEASE_0_4_POLICY.inheritTypes(createPolicy("A"))).isEqualTo(createPolicy("A"));
    assertThat(createPolicy("B").inheritTypes(createPolicy("A"))).isEqualTo(createPolicy("B"));
    assertThat(RELEASE_0_4_POLICY.inheritTypes(AccessPolicy.EMPTY)).isEqualTo(RELEASE_0_4_POLICY);
  }

  @Test
  void grantOfRelease04KeepsItsEncoding() {
    assertThat(new String(RELEASE_0_4_POLICY.encode(), UTF_8)).doesNotContain("typeNames");
  }

  private static AccessPolicy createPolicy(String... typeNames) {
    return AccessPolicy.EMPTY.withGrant(NAME, createGrant(typeNames));
  }

  private static Grant createGrant(String... typeNames) {
    return new Grant(false, List.of(new GrantedCollection("notes", 7, Set.of(typeNames))));
  }
}
