package dev.insitu.coordinator;

import dev.insitu.protocol.Level;
import dev.insitu.protocol.Terms;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** All that the sites have said of one key in one lane. */
final class Dossier {
  private static final char[] NO_SITES = {};
  private static final Terms[] NO_TERMS = {};

  final String key;

  /** Whether it is waiting for its turn in the sweep. */
  boolean swept;

  private char[] sites = NO_SITES;
  private Terms[] terms = NO_TERMS;
  private List<Sighting> sightings = List.of();

  Dossier(String key) {
    this.key = key;
  }

  /** How many sites have terms. They are kept in the order in which they first had some. */
  int parties() {
    return sites.length;
  }

  int site(int party) {
    return sites[party];
  }

  Terms terms(int party) {
    return terms[party];
  }

  Terms termsOf(int site) {
    int party = partyOf(site);
    return party < 0 ? Terms.SILENT : terms[party];
  }

  /** The pushed events, in time order. */
  List<Sighting> sightings() {
    return sightings;
  }

  void setTerms(int site, Terms next) {
    int party = partyOf(site);
    if (party < 0) {
      party = sites.length;
      sites = Arrays.copyOf(sites, party + 1);
      terms = Arrays.copyOf(terms, party + 1);
      sites[party] = (char) site;
    }
    terms[party] = next;
  }

  void add(Sighting sighting, Holdings holdings) {
    holdings.countCover(this, -1);
    if (sightings.isEmpty()) {
      sightings = new ArrayList<>(2);
    }
    sightings.add(Sighting.indexOf(sightings, sighting.timeMs() + 1), sighting);
    holdings.count(key, sighting, 1);
    holdings.countCover(this, 1);
  }

  /** Drops all that one site has said. */
  void forget(SiteView site, Holdings holdings) {
    if (partyOf(site.index) >= 0) {
      setTerms(site.index, Terms.SILENT);
    }
    if (!sightings.isEmpty()) {
      holdings.countCover(this, -1);
      sightings.removeIf(sighting -> sighting.site() == site);
      holdings.countCover(this, 1);
    }
  }

  boolean isBlank() {
    return sites.length == 0 && sightings.isEmpty();
  }

  void forgetBefore(long timeMs, Holdings holdings) {
    int kept = 0;
    for (int party = 0; party < sites.length; party++) {
      Terms rest = terms[party].forgetBefore(timeMs);
      holdings.change(sites[party], key, terms[party], rest);
      if (!rest.equals(Terms.SILENT)) {
        sites[kept] = sites[party];
        terms[kept++] = rest;
      }
    }
    if (kept < sites.length) {
      sites = Arrays.copyOf(sites, kept);
      terms = Arrays.copyOf(terms, kept);
    }
    int expired = Sighting.indexOf(sightings, timeMs);
    holdings.countCover(this, -1);
    sightings.subList(0, expired).forEach(sighting -> holdings.count(key, sighting, -1));
    if (expired == sightings.size()) {
      sightings = List.of();
    } else {
      sightings.subList(0, expired).clear();
    }
    holdings.countCover(this, 1);
  }

  /** The most that the pushed events and the claims in a span weigh together. */
  double weight(long firstMs, long lastMs) {
    double weight = 0;
    for (Terms one : terms) {
      weight +=
          Level.weight(
              Math.min(
                  one.claimed().highest(firstMs, lastMs), one.limit().highest(firstMs, lastMs)));
    }
    for (Sighting sighting : Sighting.between(sightings, firstMs, lastMs)) {
      weight += sighting.weight();
    }
    return weight;
  }

  private int partyOf(int site) {
    for (int party = 0; party < sites.length; party++) {
      if (sites[party] == site) {
        return party;
      }
    }
    return -1;
  }
}
