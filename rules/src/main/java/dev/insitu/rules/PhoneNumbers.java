package dev.insitu.rules;

import com.google.i18n.phonenumbers.NumberParseException;
import com.google.i18n.phonenumbers.PhoneNumberUtil;
import com.google.i18n.phonenumbers.Phonenumber.PhoneNumber;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.regex.Pattern;

/** Gives each phone number one spelling. */
public final class PhoneNumbers {
  private static final PhoneNumberUtil PLANS = PhoneNumberUtil.getInstance();
  private static final Pattern INVISIBLE = Pattern.compile("[\\p{Cc}\\p{Cf}]");

  /** The library reads letters as the digits of their keys, so an alias would become a number. */
  private static final Pattern NUMBER = Pattern.compile("(?:tel:)?[^\\p{L}]{1,64}");

  private record Known(String text, String region, Value number) {}

  /**
   * A number takes 7 to 20 µs, and each event's key is asked for several times in a row. Threads
   * may overwrite each other's places, which costs only time.
   */
  private static final AtomicReferenceArray<Known> RECENT = new AtomicReferenceArray<>(1 << 14);

  private static final int MOST_CHARACTERS = 128;

  private PhoneNumbers() {}

  public static boolean isRegion(String code) {
    return PLANS.getSupportedRegions().contains(code);
  }

  /** The number as it is dialled in this region, in E.164. It is missing if the text is none. */
  static Value e164(String text, String region) {
    if (text.length() > MOST_CHARACTERS) {
      return Value.ABSENT;
    }
    int place = text.hashCode() & (RECENT.length() - 1);
    Known known = RECENT.get(place);
    if (known == null || !known.text().equals(text) || !known.region().equals(region)) {
      known = new Known(text, region, read(text, region));
      RECENT.set(place, known);
    }
    return known.number();
  }

  private static Value read(String text, String region) {
    String visible = INVISIBLE.matcher(text).replaceAll("").strip();
    Optional<PhoneNumber> number =
        NUMBER.matcher(visible).matches() ? parse(visible, region) : Optional.empty();
    // Switches write international numbers without their plus.
    if (number.isPresent() && !visible.contains("+") && !PLANS.isValidNumber(number.get())) {
      PhoneNumber domestic = number.get();
      number =
          Optional.of(
              parse("+" + visible, region).filter(it -> isLikelier(it, domestic)).orElse(domestic));
    }
    return number
        .<Value>map(it -> new Value.Text(PLANS.format(it, PhoneNumberUtil.PhoneNumberFormat.E164)))
        .orElse(Value.ABSENT);
  }

  /** Fraud often calls ranges that are not allocated, so a foreign number need not be valid. */
  private static boolean isLikelier(PhoneNumber foreign, PhoneNumber invalid) {
    return PLANS.isValidNumber(foreign)
        || PLANS.isPossibleNumberWithReason(invalid) == PhoneNumberUtil.ValidationResult.TOO_LONG
        || (PLANS.isPossibleNumber(foreign) && !PLANS.isPossibleNumber(invalid));
  }

  private static Optional<PhoneNumber> parse(String text, String region) {
    try {
      return Optional.of(PLANS.parse(text, region));
    } catch (NumberParseException noNumber) {
      return Optional.empty();
    }
  }
}
